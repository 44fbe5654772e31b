# The sign test

## Problem

A loan check is about 300 comparisons and nothing else. Its sums need 57 of the field's 61 bits, so there is no room for a
statistical mask, and a range check must be right for every field element. Between machines a byte costs about 5 ns of CPU
and a message about 130 µs, against less than 1 ns for a field multiplication. So the comparison decides the bytes and the
rounds of a job, and those decide its cost.

All options start alike: open `c = 2x + r` for 61 shared random bits `r`; the sign is `c_0 xor r_0 xor [c < r]`. They differ in
how they compute `[c < r]`.

## Options

| Option | Triples | Openings | Rounds | Commit |
|---|---|---|---|---|
| Generic Beaver triples, ripple from the low bit (fewest triples) | 122 | 123 | 62 | d174d8e |
| Generic Beaver triples, tree of (greater, equal) | 176 | 231 | 8 | 986e082 |
| **Circuit-dependent triples, 3-bit chunks, Legendre symbol** | **165** | **21** | **3** | f113341, kept |
| The same with 4-bit chunks (fewest openings) | 246 | 17 | 3 | 3d952e0 |
| On paper: the same with 2-bit chunks and a factor for each | 158 | 63 | 3 | |
| On paper: masked-wire tree on 3-bit chunks | 176 | | 6 | |
| On paper: sign polynomial from powers of a mask, 2-bit chunks, radix 2 | 211 | 31 | 6 | |
| On paper: the same with 3-bit chunks, radix 3 | 257 | 12 | 4 | |

The plan was one of the last two. Both spend many triples on powers of a mask to save rounds. The kept design came from
turning the comparison into a parity. Give each position a small score that is "low" only at the most significant difference,
and only if `r` wins there. At most one score is low, so the answer is the parity of the low scores. If a Legendre symbol
tells low from high, the parity is the symbol of a product, and a product of nonzero values can be opened factor by factor
under multiplicative masks, in a constant number of rounds.

Comparing by Legendre symbols is known: Feige, Kilian and Naor did it for p = 7, Yu searched for primes whose symbols match the
sign on a small range, and Abspoel, Bouman, Schoenmakers and de Vreede widened that range by majority votes (CT-RSA 2019,
<https://ir.cwi.nl/pub/28602>; the abstract is what we read). They choose the prime, and compare small integers. Our prime is
fixed, so we search for an offset, and apply it only to scores of 44 possible values.

### Finding the offset

One factor per chunk needs a run of about 22 symbols, and costs 187 triples and 43 openings. One factor per *pair* of chunks
halves the openings, but needs 44 prescribed symbols in a row: one offset in 2^43, as either polarity works with an even number
of factors. A symbol costs 60 squarings, which is too slow. But `χ(u/v + z) = χ(v) χ(u + vz)`, so an arithmetic progression of
small integers will do. We tabulated χ on the odd numbers below 2^28, one bit each, and tested 512 progressions at a time with
unaligned loads, for `v` a multiple of 16. After 273 CPU-seconds: `u = 44192893`, `v = 1171616`, offset `u/v + 2`. A unit test
checks all 44 symbols. Three chunks per factor would need a run of about 80, which no offset in a 61-bit field is likely to have.

A first search for 42 symbols (28 CPU-seconds) would have left the 61st bit needing a factor or an offset of its own. Two more
symbols let it join the top pair.

## Measurements

`cargo run --release -p bulwark-mpc --example job_cost -- 1056 SCENARIOS`: all five parties in one thread, one contributor,
every verdict checked. Five alternating runs of 1,000 jobs on a shared Zen 5 machine; CPU is the median (best to worst).
Rounds exclude the consistency check. The last column is a model, not a measurement: CPU + 5 ns per byte + 130 µs per message,
with four messages per round.

The same policy, 289 scenarios:

| Option | Triples | Generation, ms | Online, ms | Generation, MB | Online, MB | Rounds | Between machines, ms |
|---|---|---|---|---|---|---|---|
| Ripple | 37,210 | 2.46 (2.26-3.37) | 4.34 (3.92-5.57) | 1.99 | 1.20 | 125 | 89 |
| Tree | 53,680 | 3.45 (3.20-5.28) | 2.17 (2.15-3.27) | 2.75 | 2.25 | 17 | 40 |
| **3-bit chunks** | 50,325 | 2.15 (1.77-2.58) | 0.29 (0.22-0.36) | 2.60 | 0.20 | 7 | 22 |
| 4-bit chunks | 75,030 | 3.28 (2.84-3.95) | 0.40 (0.31-0.44) | 3.73 | 0.17 | 7 | 28 |

The same workload, just over 50,000 triples:

| Option | Scenarios | Generation, ms | Online, ms | Generation, MB | Online, MB | Rounds | Between machines, ms |
|---|---|---|---|---|---|---|---|
| Ripple | 395 | 3.87 (3.55-4.05) | 5.58 (5.19-6.51) | 2.69 | 1.61 | 125 | 97 |
| Tree | 270 | 3.33 (2.96-3.55) | 2.13 (1.84-2.37) | 2.57 | 2.11 | 17 | 39 |
| **3-bit chunks** | 289 | 2.15 (1.77-2.58) | 0.29 (0.22-0.36) | 2.60 | 0.20 | 7 | 22 |
| 4-bit chunks | 189 | 2.18 (1.94-2.95) | 0.26 (0.23-0.37) | 2.52 | 0.11 | 7 | 20 |

The generic variants got less tuning: their online code makes several passes where one would do, so trust their bytes and
rounds more than their CPU. They also generate faster in one respect, with one level in place of four.

With a 20 ms round trip, rounds alone cost 160 ms for the kept design, 360 ms for the tree and 2.5 s for the ripple.

## Choice

3-bit chunks. At a fixed number of triples, 4-bit chunks send 6% fewer bytes, but only because they do a third less work: for
the same policy they send 39% more. That would improve the benchmark and make the product worse.

## The second level

The threshold on the number of passed scenarios is one more ordinary sign test. A special test for a count below 512 could
look at only the low chunks of the mask, but still needs the same three rounds. A polynomial in the count would need one round,
and a second kind of block with 289 powers of a mask; we kept the stock uniform.

Validity is not a sign test. The number of failed range tests is multiplied by a nonzero mask and opened, which takes two
rounds and runs beside the threshold. So it is known one round before the verdict, at no cost in rounds. As a sign test it
would have added one.

The first block of a job supplies only that Beaver triple and the consistency mask, and the rest of it is wasted. The default
policy therefore exceeds 50,000 triples without it: 304 sign tests, 50,160 triples.
