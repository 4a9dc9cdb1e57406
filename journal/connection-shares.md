# API connections per token

A connection that had sent a valid token was never evicted, so one token could occupy all connections
of a validator, or all those of an address that several participants share.

Closing a token's connections beyond a fixed number would refuse work on an idle validator. Evicting
from the token with the most connections would let a client without a token close authenticated ones
of any number. Neither was built.

Instead a participant, or an operator token, protects at most a quarter of the lower connection limit.
Its further connections work, but remain evictable. With the defaults, it takes 16 token owners
together to fill a validator, and 4 to fill one address.
