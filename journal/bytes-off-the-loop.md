# A basin's bytes, off the event loop

## The problem

A full basin cost the gateways about 600 ms of CPU, all of it on the event loops that points also wait for. [On 63 machines](time-after-one-call.md) those loops were the bottleneck.

## The design

`transport/encrypted.py` gives any message of over 256 kB to a thread, which encrypts and sends it, or receives and decrypts it, in one call of C. The thread gives the socket back after 0.1 s at most.
