# The workers on a processor without AVX-512

**Problem.** On the idle 32-core machine, the workers took 12.4 CPU-ms for a check of all 60 banks at capacity, twice what they take on a Zen 5. We took that for a limit of memory, and
[tiles](generation-tiles.md) gained only 4% there. A profile on that machine showed the cause: it has AVX2 and no AVX-512, so none of the fast kernels ran, neither ours nor the libraries'.

| 205afd90 at capacity, 16 groups | CPU-ms for a check |
|---|---|
| Field arithmetic in the portable loops | 3.5 |
| AES-GCM of the records, with 128-bit instructions | 2.1 |
| Kernel, of which 0.9 copy and clear | 2.0 |
| AES-CTR of the streams, with 128-bit instructions | 1.6 |
| Copying and clearing in the process | 0.65 |
| Signing | 0.5 |

## Changes

| Change | Why | Its own gain in `job_cost --avx2`, three runs on one shared core of a Zen 5 |
|---|---|---|
| None | | 5.64, 5.69 and 4.50 CPU-ms |
| Small weights in 32-bit products, and a reduction by the sign bit | A full product takes four vector multiplications, and AVX2 has no unsigned comparison | 5.30, 5.38 and 4.21, together with the next row |
| AES-CTR with 256-bit VAES | The `aes` crate uses VAES only with AVX-512 | Understated: the first row used that crate's 512-bit code |
| A kernel for the king's powers, and unpacking fused with addition | The compiler vectorized neither well | 5.21, 5.25 and 4.12 |
| `ring` seals and opens records if the processor has VAES and no AVX-512 | aws-lc has VAES code for AVX-512 alone, and `ring` for AVX2 alone | Not in `job_cost` |

All changes together, on the idle machine with 16 groups and all banks, in three alternating runs of 10 s:

| | c3340fe1 | 84ea3f28 |
|---|---|---|
| Checks/s at capacity | 1,468, 1,627 and 1,631 | 1,849, 1,790 and 1,743 |
| The workers' CPU-ms there | 13.08, 11.78 and 11.71 | 9.85, 10.15 and 10.29 |
| The same at 400/s | 14.38, 13.25 and 13.60 | 10.90, 11.28 and 11.11 |

We needed 9 at capacity, and have not reached it. [A later series](workers-against-1ae7cd0.md) has `ring`'s own gain, which is 0.7 CPU-ms, and a profile.

The cost with AVX-512 is unchanged. **Costs:** a second library for AES-GCM, which a test compares with the first, and two more `unsafe` calls into functions that need a detected feature.

## Failed attempts

| Attempt | Result |
|---|---|
| Fused unpacking in portable code | Slower, since the compiler did not vectorize it. It gained only with explicit vectors. |
| Powers of four elements at a time | Bound by the latency of the multiplication |
| Prefetching a message before sealing it | 0.20 to 0.25 ns per byte, against 0.18 to 0.22. Data in the cache takes 0.085. |
| Decrypting directly into the frame | 0.111 to 0.147 ns per byte, against 0.116 to 0.126 with the copy |
| Other parameters for resharing, on paper | About 2.5% of generation |
| At most one wake-up in 500 µs, after a burst of 16 | 15.5, 15.5 and 14.5 CPU-ms, against 15.6, 14.8 and 13.7. That was on loopback, on four busy cores, with two groups at 50 checks/s. It was not tried at MTU 1,500, where it is most likely to gain. |

Not tried: six rounds, faster signing, a cheaper batch of one row, and interrupting a pass of generation, for which a round can still wait about 1 ms.
