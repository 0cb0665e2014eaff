# CPU time and packets on separate machines

## Question

At [full size](full-size.md), a server had 4 cores for 8 shards and the network's tunnels, and polling was the largest part of its CPU time at 1% disk load.
What do a server, a client and the leader spend CPU time and packets on, idle and under the main job, beside the relay, and which of it grows with the cluster?
One machine cannot answer this: loopback has no cost for each packet, and its 32 cores hide polling. The smallest cluster that can has 16 servers and 16 clients.
