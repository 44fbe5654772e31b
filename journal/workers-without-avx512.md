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

The cost with AVX-512 is unchanged. **Costs:** a second library for AES-GCM, which a test compares with the first, and two more `unsafe` calls into functions that need a detected feature.

## Failed attempts

| Attempt | Result |
|---|---|
| Fused unpacking in portable code | Slower, since the compiler did not vectorize it. It gained only with explicit vectors. |
| Powers of four elements at a time | Bound by the latency of the multiplication |
| Prefetching a message before sealing it | 0.20 to 0.25 ns per byte, against 0.18 to 0.22. Data in the cache takes 0.085. |
| Decrypting directly into the frame | 0.111 to 0.147 ns per byte, against 0.116 to 0.126 with the copy |
| Other parameters for resharing, on paper | About 2.5% of generation |
