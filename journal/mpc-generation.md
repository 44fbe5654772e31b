# Generating triples

## Problem

Generation is 93% of a job's MPC traffic and about 90% of its arithmetic. There is no dealer, the degree stays 2, and all five
seats must end with shares, so that any member can drop out later.

## Traffic

A product starts as five additive shares. Gathering them takes four elements. Of the five output shares, two can come from
shared keys and one stays with the gatherer, which leaves two to send: six elements, which we do not know how to lower while
all five seats get shares. A random bit takes eight, since every seat needs the inverse square root. A block has 102 of the
first kind and 63 of the second: 1,116 elements, 6.76 per triple.

| Change | Gain by itself |
|---|---|
| 22 elements in 21 words (e1ae4d3) | 2.725 to 2.601 MB per job (-4.5%). CPU 2.23 against 2.23 ms, since unpacking replaced the pass that checked each element. |
| The two seats whose shares come from keys wait for no reply at levels without openings | 28 messages per batch in place of 32, by count |

Ideas that failed on paper:

- **Random bits from signs that subsets know.** One sign from the king and one from each of two pairs is private against any
  two seats, but sharing and multiplying them takes at least ten elements, against eight.
- **Digits from roots of unity.** Opening `v^d` for a divisor `d` of `p - 1` gives a random base-`d` digit and its whole one-hot
  vector for `d - 1` triples, with one broadcast: 2.14 triples per bit for `d = 7`, against 2.33. But the digits must make a mask
  that is uniform modulo `p`, and only the full factorization of `p - 1`, with radices up to 1,321, does that. The quadratic
  extension has eighth roots of unity, but a 3-bit chunk then takes 52 elements, against 48.
- **Shares for three holders only** saves at least a third, but then one dropout loses the batch.

## Masks

The textbook degree reduction uses a random sharing from all ten three-seat keys, and a zero sharing on top. We hide `R` only
from pairs that include the king (four keys, and the king's share is zero), and let the king randomize its resharing against
the other pairs. With a ring of four pair keys as the zero sharing, a product reads 24 pseudorandom words in all. The first plan
(ten keys, a ring, and a resharing with two shares fixed to zero) would read 38, and multiply 30 of them by weights in place
of 12. The rank test confirms that the ten streams suffice and that each is needed.

## CPU

`job_cost` example, generation only, five seats in one thread, milliseconds per job of 50,325 triples. The machine was shared
and noisy, so each row gives the range of three or five runs.

| Change | Before | After |
|---|---|---|
| One codegen unit for the crate, with the first PRG | 5.4-7.1 | 4.2-4.9 |
| A 64-bit little-endian counter in place of a 128-bit big-endian one (cbb4c8d), with 16 units | 5.4-7.1 | 3.5-4.9 |
| Both | 5.4-7.1 | 2.1-3.3 |
| An allocator that keeps freed memory (glibc with trimming off; mimalloc gave 2.0-2.7) | 2.6-3.3 | 1.9-2.6 |
| Columns aligned to cache lines | 1.9-2.6 | 2.0-2.7, so not kept |

The wrong guess was that field arithmetic would dominate. The first profile had 42% in the PRG. On 8 kB buffers:

| PRG | 16 codegen units, GB/s | 1 unit, GB/s |
|---|---|---|
| `Ctr128BE<Aes128>` | 4.7 | 9.6 |
| **`Ctr64LE<Aes128>`** | 9.5 | 25.9 |
| `Ctr32LE<Aes128>` | 9.6 | 24.4 |
| AES on prepared counter blocks (the limit) | 11.1 | 30.5 |
| aws-lc AES-CTR | 7.5 | 6.0 |
| aws-lc AES-GCM on zeros | 12.6 | 7.9 |

With several units the `aes` crate's load helper is not inlined into its VAES loop. Hence the profile override in the workspace
manifest.

The field kernels are plain loops over limbs of 31 and 30 bits, compiled once per instruction set. That split lets three
products add up before one reduction, and needs no intrinsics.

### Roofline

| Per job | Count | Limit, ms | Measured share of a 2.2 ms job, ms |
|---|---|---|---|
| AES-CTR | 13.3 MB | 0.44 at 30.5 GB/s | 0.5 |
| Field multiplications (39% are the king's square roots) | 3.3 M | 0.5, at 13 vector instructions per 8, 4 per cycle, 2.6 GHz | 1.3, with the additions, packing and cache misses in the same loops |
| Allocating, zeroing and erasing buffers | | | 0.3 |

So generation is at about twice its limit. What is left is small weights (members' points make them fit one limb, but guests'
points need not) and reused buffers, perhaps 0.3 ms together. We stopped, because moving the same bytes costs 3 ms on loopback
and about 13 ms between machines.

## Batch size

| Blocks per batch | Messages per job | CPU per job, ms, median (range) |
|---|---|---|
| 176 | 48.5 | 3.1 (2.4-4.8) |
| 528 | 16.2 | 3.1 (2.6-3.9) |
| **1,056** | 8.1 | 2.8 (2.2-3.5) |
| 2,112 | 4.1 | 2.6 (2.2-2.7) |
| 4,048 | 2.1 | 2.5 (2.4-3.0) |

CPU differences are within the noise. Doubling 1,056 saves four messages, about 2% of a job between machines, but doubles how
long a king's level keeps a one-core worker from its live jobs.

## Over TLS

`cargo run --release -p bulwark-mpc --example triple_rate -- 1000`: five threads, the production transport on loopback, three
alternating runs at a load average near 33 on 32 cores.

| Batches in flight | M triples/s | CPU-ms per 50,000 |
|---|---|---|
| 5, without yielding to the links after sending | 33.8, 31.7, 22.0 | 5.8, 5.8, 6.0 |
| **5** | 35.9, 39.7, 36.4 | 5.6, 5.2, 5.4 |
| 10 | 38.3, 34.1, 36.5 | 5.7, 6.0, 6.2 |
| 20 | 37.5, 35.0, 32.1 | 6.0, 6.1, 6.4 |

At a load average of 67, where the threads did not get five cores, the first row gave 18.0 to 21.2 M/s at the same CPU cost. More
batches in flight cost more CPU, presumably in cache misses. In the profile, the kernel has 30%, AES-GCM 9% and copies in
user space 6%.
