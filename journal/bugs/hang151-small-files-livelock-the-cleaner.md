# HANG151: small files livelocked the cleaner

- **Found by** a model tester. Without a fault, and with 13% to 66% free, writes waited for minutes. 0.3.0 does the same: 33 s at 12% free.
- **Cause.** A page of 130 bytes is moved by a checkpoint, with two frames, two copies of its row, and a step of the pass over all rows after each
  1,024 pages. So zones of pages are mostly garbage as soon as they are written. The cleaner preferred them, and produced as many again. The free space
  did not allow for that. After eight unproductive checkpoints one write was admitted, and it reset the count.
- **Fix.**
  - A zone's live bytes include frames, and its rank as a victim includes the rows and the share of the step that its pages need.
  - A checkpoint takes more than 1,024 pages if the steps would otherwise take over 1/32 of the disk.
  - The free space allows for frames, steps and the previous pass. The store's own limit does not.
  - A changed small page no longer counts for more than a clean one.
  - A stall lasts until the log has advanced by a quarter of a batch or an append does not fit.
- **Tests.** `SmallObjectTest`. In a one-off run, 0.3.0 filled three disks of 128 MiB with files of 100 bytes or 4 KiB until it stalled. This release removed
  them and filled the disks again; the slowest write before `ENOSPC` took 0.36 s and 0.18 s.
- **Cost.** A disk of 64 MiB holds 20% fewer objects of 100 bytes and 10% fewer of 4 KiB. After a crash, a small disk with very many objects can
  have to read more pages: up to a quarter of them with the default 128 zones. The limit on 20 TB with 2 million objects is still 1,024.

## Steps

| Change, each on top of the previous | Result of filling, overwriting, deleting half and filling again |
| --- | --- |
| None | 64 MiB of 4 KiB objects: an overwrite gets "cleaning cannot free" |
| Frames, the page limit and the free space | Passes. It still stalls with a cache of 256 KiB: zones of pages at 35% are preferred to zones of data at 69% |
| The rank, and a lasting stall | 25 combinations pass. With 1 GiB of 100-byte objects, changed pages count for 2% of the disk, and overwrites get `ENOSPC` |
| Changed pages count like clean ones | That passes too. The longest wait spans writes of 23% of the disk's size |
| The store's own limit omits the new allowance | Before this, a merge waited for deletions on a disk that 0.3.0 had filled |

## Not done

Pages could go to zones of their own, without frames or rows between them. That would remove the allowance and the higher page limit, but recovery
would have to know those zones. A write on a full disk of tiny objects can still wait for a checkpoint of the whole index. Disks above 1 GiB were
only modelled by a smaller cache.
