/*
 * Rule 10: reserves that a panel co-signs (journal/cosigned-reserves.md).
 *
 * An enforcer draws on a reserve only in slices that QUORUM of its panel have signed. A signature is
 * a grant, whose floor is the signer's version. A fence need not wait for the reserve once so many
 * signers are clear that the rest are no quorum. reserve.pml covers the log's clock, an enforcer's
 * own report and the reserve's end, which here never comes.
 *
 * A signer that has the new version may still sign for the old one, until it has said that it is
 * clear. It does so for an enforcer that is fetching a large edition.
 *
 * With RENOUNCING, signers may renounce the first reserve at any time, whatever they have heard. They
 * then neither leave nor restart, which keeps the states few.
 *
 * There are two reserves, one after the other, whose panels overlap. Any step may wait for any time
 * or for ever, which covers crashes, cuts and pauses. Times are the ticks that are left.
 *
 * Defining one of the WITHOUT_ names removes that part of the rule.
 */
#define QUORUM 2
#define SIGNERS 4
#define panel(r) ((r) == 0 -> 7 : 14) /* three each */
#define less(a) ((a) > 0 -> (a) - 1 : 0)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define count(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1))
#define me (_pid - 1)
#define mine (1 << me)

#ifdef WITHOUT_BLOCKING
#define BLOCKING 1
#else
#define BLOCKING 2
#endif
#ifdef WITHOUT_EXPIRY
#define quiet true
#else
#define quiet (oldSignatures[me] == 0)
#endif
#ifdef WITHOUT_PANEL
#define named true
#else
#define named (panel(askedFor) & mine)
#endif
#ifdef WITHOUT_INCARNATION
#define original true
#else
#define original (!(restarted & mine))
#endif
#ifdef WITHOUT_SAME_RESERVE
#define forHeld true
#else
#define forHeld (askedFor == held)
#endif
#ifdef WITHOUT_PROMISE
#define unpromised true
#else
#define unpromised (!(clear & mine))
#endif
#ifdef WITHOUT_RENOUNCING_QUIET
#define unsigned_lately true
#else
#define unsigned_lately (oldSignatures[me] == 0)
#endif
#ifdef WITHOUT_RENOUNCING_FOR_GOOD
#define willing true
#else
#define willing (!(renounced[askedFor] & mine))
#endif
#ifdef WITHOUT_RENOUNCING_BY_NUMBER
#define done(r) ((clear | renounced[0]) & panel(r))
#else
#define done(r) ((clear | renounced[r]) & panel(r))
#endif
#define stopped(r) (!logged[r] || count(done(r)) >= BLOCKING)

bool tightened, acknowledged;

/* The log. */
bool logged[2] = {true, false};
bool second;
byte clear;

/* The signers. A restart makes another incarnation, which no panel names. */
byte heard, leaving, restarted, renounced[2];
byte oldSignatures[SIGNERS];

/* The enforcer, with its one request on the way: its time, and who has signed it with which floor. */
byte held, deadline;
byte asked, askedFor, signedOld, signedNew;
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
  :: d_step { tightened && stopped(0) && stopped(1) -> acknowledged = true }
  od
}

active [SIGNERS] proctype Signer() {
end:
  do
  :: d_step { tightened -> heard = heard | mine }
  /* One that stops in good order signs no more, and is then clear for every version. */
#ifdef RENOUNCING
  :: d_step { unsigned_lately && (panel(0) & mine) -> renounced[0] = renounced[0] | mine }
#else
  :: d_step { leaving == 0 -> leaving = mine }
  :: d_step { restarted == 0 ->
       restarted = mine; heard = heard & ~mine; leaving = leaving & ~mine; oldSignatures[me] = 0 }
#endif
  :: d_step { ((heard | leaving) & mine) && original && quiet -> clear = clear | mine }
  :: d_step { asked > 0 && named && original && willing ->
       if
#ifndef WITHOUT_FAREWELL
       :: leaving & mine
#endif
       :: else ->
            if
            :: heard & mine -> signedNew = signedNew | mine
            :: else -> signedOld = signedOld | mine; oldSignatures[me] = SLICE
            fi
       fi }
  :: d_step { asked > 0 && named && original && willing && !(leaving & mine) && unpromised ->
       signedOld = signedOld | mine; oldSignatures[me] = SLICE }
  od
}

/* It never installs the new version, not even when a signer hands that over. */
active proctype Enforcer() {
end:
  do
  :: d_step { asked = SLICE; askedFor = held; signedOld = 0; signedNew = 0 }
#ifdef WITHOUT_FLOOR
  :: d_step { count(signedOld | signedNew) >= QUORUM && forHeld ->
#else
  :: d_step { count(signedOld) >= QUORUM && forHeld ->
#endif
#ifdef WITHOUT_SENT
       deadline = SLICE;
#else
       deadline = max(deadline, asked);
#endif
       signedOld = 0; signedNew = 0; asked = 0 }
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
       for (i : 0 .. SIGNERS - 1) { oldSignatures[i] = less(oldSignatures[i]) }
       deadline = less(deadline); asked = less(asked)
     }
  od
}
