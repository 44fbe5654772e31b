# A host's second address was never tried

SOURCE23, found by an independent model tester.

**How it showed.** A firewall dropped the packets to a name's IPv6 address, and the bank stayed missing although `psql` connected.

**Cause.** A health check has 1.5 s, and the driver gives each address 2 s, always in the same order. A slow name server used up the same time.

**Fix.** The health check resolves the name in the background. A connection tries the last address that answered, and after 300 ms all others.

**Test.** `hosts::tests::silent_first_address_fails_no_health_check`. It uses the new code, so only the reproduction script was seen to fail.

**Cost.** While a lookup is slow, connections use the previous addresses, for at most 10 s.
