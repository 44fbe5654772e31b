# A last group of zeros was read as a fraction

**Found by** an independent model tester.

**Symptom.** Under `width = 11`, the debtor `52998224700` was approved if a book had it as `529.982.247.00`.

**Cause.** The canonical form drops `.00` as a fraction, and the remaining nine digits were padded to another ID.

**Fix.** A number does not convert to a format if the separator of its fraction also separates its thousands. The canonical form is unchanged, since
audit digests depend on it.

**Test.** A case of `lists_masks_and_suffixes_are_not_joined_into_an_id`.

**Cost.** Such a book is refused until its IDs have no points, or the pattern has them.
