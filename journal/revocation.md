# Revoking a certificate

**The problem.** A stolen key worked until the authority was changed and every node restarted: 160 s in a drill. Open connections never show their certificate again.

## In a Java process

| Option | Why, or why not |
| --- | --- |
| A look-up in each adapter, for each call | A cost on every request, and one more place to forget in each adapter. Streams would go on. Argued, not built. |
| **The trust manager remembers each engine and socket, and closes those of a revoked peer** | One place sees every handshake: gRPC, HTTP, Kafka, JDBC and the stores' own links. Requests pay nothing. |

Netty leaves a channel open when its engine is closed from outside, so servers close the channel too. A servlet container may have TLS of its own, and there the filter compares one count for each request.

## The fence

A revocation is an edition with no change of rules. The list is in the directory, and an update names the revision that its holder must have first. So the models and the rules stay as they are.
A list in the policy's text would have been simpler still, but a rollback or a resume would then let the thief back in.

Stores hold no lease. Giving them one would stop every broker and database in a long outage of the roots. They confirm in the call that they already make each second, and a silent one fails the command.

## PostgreSQL

| Option | Why, or why not |
| --- | --- |
| End the certificate's sessions each second | A thief has a second each time. It is what a keeper does while it has no list. |
| Refuse its subject in `pg_ident.conf` | Its replacement has the same subject. A serial number in subjects would break users' own mappings. |
| **The authority's signed list** | It needs the authority's key, and then every authority needs a list. |

A backend that was forked before the reload still has the old list, and shows in no view until it has logged in. The keeper ends those too.

## Measured

`evidence/promisecheck/check run --faults upkeep --seed 1 --seconds 70 --rate 200`, once, at a load of about 90: five revocations were acknowledged in 2.6 to 3.3 s, and no transfer was refused or failed.
Most of that is three of the stores' beats.
