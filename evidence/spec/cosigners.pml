/*
 * Co-signed reserves, a design that the code does not have yet (journal/cosigned-reserves.md).
 *
 * An enforcer draws on a reserve only in slices that QUORUM of its panel have signed. The roots may
 * annul the reserve, and forget it once so many signers have confirmed that the rest are no quorum.
 * reserve.pml covers the log's clock and the reserve's own end, which here never comes.
 *
 * There are two reserves, one after the other, whose panels overlap. Any step may wait for any time
 * or for ever, which covers cuts and pauses. Times are the ticks that are left.
 *
 * Defining one of the WITHOUT_ names removes that part of the rule.
 */
#define QUORUM 2
#define SIGNERS 4
#define inPanel(s, r) ((r) == 0 -> (s) < 3 : (s) > 0) /* three each */
#define less(a) ((a) > 0 -> (a) - 1 : 0)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define bit(s) (1 << (s))
#define count(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1))
#define at(s, r) ((r) * SIGNERS + (s))

#ifdef WITHOUT_BLOCKING
#define BLOCKING 1
#else
#define BLOCKING 2
#endif

bool tightened, acknowledged;

/* The log. */
bool logged[2] = {true, false};
bool second;
byte confirmed[2];

/* The signers. A restart makes another incarnation, which no panel names. */
byte refuses[2], restarted;
byte signedFor[2 * SIGNERS];

/* The enforcer, with its one request on the way: who has signed that, and its time. */
byte held, deadline;
byte asked, askedFor, signatures;
bool dropped;

hidden byte i;

active proctype Log() {
end:
  do
  :: tightened = true
#ifdef WITHOUT_CURRENT
  :: d_step { !second -> second = true; logged[1] = true;
#else
  :: d_step { !second && !tightened -> second = true; logged[1] = true;
#endif
#ifdef WITHOUT_OLD_PANEL
       logged[0] = false
#endif
     }
  :: d_step { dropped -> logged[0] = false }
  :: d_step { count(confirmed[0]) >= BLOCKING -> logged[0] = false }
  :: d_step { count(confirmed[1]) >= BLOCKING -> logged[1] = false }
  :: d_step { tightened && !logged[0] && !logged[1] -> acknowledged = true }
  od
}

#ifdef WITHOUT_EXPIRY
#define quiet(r) true
#else
#define quiet(r) (signedFor[at(me, r)] == 0)
#endif
#ifdef WITHOUT_PANEL
#define named true
#else
#define named (inPanel(me, askedFor))
#endif
#ifdef WITHOUT_INCARNATION
#define original true
#else
#define original (!(restarted & bit(me)))
#endif
#ifdef WITHOUT_SAME_RESERVE
#define forHeld true
#else
#define forHeld (askedFor == held)
#endif
#define confirms(r) inPanel(me, r) && (refuses[r] & bit(me)) && !(restarted & bit(me)) && quiet(r)

active [SIGNERS] proctype Signer() {
#define me (_pid - 1)
end:
  do
  :: d_step { inPanel(me, 0) -> refuses[0] = refuses[0] | bit(me) }
  :: d_step { inPanel(me, 1) && second -> refuses[1] = refuses[1] | bit(me) }
  :: d_step { confirms(0) -> confirmed[0] = confirmed[0] | bit(me) }
  :: d_step { confirms(1) -> confirmed[1] = confirmed[1] | bit(me) }
#ifdef WITHOUT_MEMORY
  :: d_step { refuses[0] = refuses[0] & ~bit(me) }
#endif
  :: d_step { restarted == 0 ->
       restarted = bit(me); refuses[0] = refuses[0] & ~bit(me); refuses[1] = refuses[1] & ~bit(me);
       signedFor[at(me, 0)] = 0; signedFor[at(me, 1)] = 0 }
  :: d_step { asked > 0 && !(refuses[askedFor] & bit(me)) && named && original ->
       signedFor[at(me, askedFor)] = SLICE; signatures = signatures | bit(me) }
  od
}

/* It never hears of the tightening. One that does is covered by reserve.pml. */
active proctype Enforcer() {
end:
  do
  :: d_step { asked = SLICE; askedFor = held; signatures = 0 }
  :: d_step { count(signatures) >= QUORUM && forHeld ->
#ifdef WITHOUT_SENT
       deadline = SLICE;
#else
       deadline = max(deadline, asked);
#endif
       signatures = 0; asked = 0 }
  :: d_step { second && held == 0 -> held = 1 }
#ifdef WITHOUT_DRAINED_DROP
  :: d_step { held == 1 -> dropped = true }
#else
  :: d_step { held == 1 && deadline == 0 -> dropped = true }
#endif
  /* A commit takes effect until its deadline, even if its sender has died. */
  :: d_step { assert(deadline == 0 || !acknowledged); deadline = 0 }
  od
}

active proctype Time() {
end:
  do
  :: d_step {
       for (i : 0 .. 2 * SIGNERS - 1) { signedFor[i] = less(signedFor[i]) }
       deadline = less(deadline); asked = less(asked)
     }
  od
}
