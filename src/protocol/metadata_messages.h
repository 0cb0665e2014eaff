// All requests that clients send to the metadata leader. Types 500 to 649; metadata servers use 650 to 699
// among themselves. metadata_context.h describes retries.
#pragma once

#include "protocol/admin_messages.h"
#include "protocol/file_messages.h"
#include "protocol/lease_messages.h"
#include "protocol/namespace_messages.h"
#include "protocol/scan_messages.h"
