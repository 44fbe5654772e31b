# A damaged `cluster.json` put the leading digits of a token into an error

**Found by** `test_damaged_manifest_leaks_no_token`, in a run whose random token began with nine digits.

**Cause.** Without its opening quote, the token reads as a number, and the JSON parser's error quotes that number.

**Fix.** The manifest's errors lose their value, as those of `node.toml` do.

**Test.** The same test now always has such a token. That case was not run without the fix.
