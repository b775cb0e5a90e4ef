/*
 * The fence: roots lease to a warden, the warden to an enforcer, and an admin tightens once.
 *
 * Version 0 allows a flow and version 1 forbids it, so only grants with floor 0 are tracked, each
 * as the ticks that it has left. Any step may wait for any number of ticks, which covers pauses,
 * partitions and lost messages. Holders do not affect each other, so one of each is enough.
 * Both levels run the same code, so only the lower one has grants that are delayed on their way.
 *
 * Raft is assumed: there is one log, which each incarnation applies at its own pace. Entries are
 * the tightening, and the replacement of root 0 by incarnation 3 and then of root 1 by 4. A
 * replaced incarnation may run on for ever. roots.pml checks that the log survives restarts.
 *
 * Defining one of the WITHOUT_ names removes that part of a rule.
 */
#define ROOTS (3 + REPLACEMENTS)
#define NOT_YET 9
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define less(a) ((a) > 0 -> (a) - 1 : 0)

byte logged;               /* entries committed */
byte tightening = NOT_YET; /* the log's length once it holds the tightening */
bool acknowledged;

byte applied[ROOTS];
bool admitted[ROOTS];
#define serving(r) ((r) < 3 || admitted[r])
byte quiet[ROOTS];  /* ticks until the grants of an earlier incarnation have run out */
byte given[ROOTS];  /* each root's record of what it granted */
byte taken[ROOTS];  /* what the warden holds from each root */

bool wardenNew, wardenLeft;
byte wardenRoster, wardenGiven;
byte fromWarden;    /* the warden's grant on its way */

bool enforcerNew, enforcerLeft, registered;
byte lease, deadline;

#define isNew(r) (applied[r] >= tightening)
#define rosterAt(n) ((n) >= tightening -> (n) - 1 : (n))
#define roster(r) rosterAt(applied[r])
#define seat0(revision) ((revision) >= 1 -> 3 % ROOTS : 0)
#define seat1(revision) ((revision) >= 2 -> 4 % ROOTS : 1)
#define median(a, b, c) max(min(a, b), min(max(a, b), c))
#define names(r, revision) (serving(r) && roster(r) >= revision)

#if defined(WITHOUT_3_MAJORITY)
#define wardenHolds max(taken[0], max(taken[1], taken[2]))
#elif defined(WITHOUT_7_ROSTER)
#define wardenHolds median(max(taken[0], taken[3]), taken[1], taken[2])
#else
#define wardenHolds median(taken[seat0(wardenRoster)], taken[seat1(wardenRoster)], taken[2])
#endif

#ifdef WITHOUT_3_NESTING
#define handedDown TERM
#else
#define handedDown wardenHolds
#endif

#ifdef WITHOUT_7_QUIET
#define clear(r) (serving(r) && isNew(r) && given[r] == 0)
#else
#define clear(r) (serving(r) && isNew(r) && given[r] == 0 && quiet[r] == 0)
#endif

#ifdef WITHOUT_5_MAJORITY
#define CLEAR_NEEDED 1
#else
#define CLEAR_NEEDED 2
#endif

#ifdef WITHOUT_7_ADMISSION
#define confirmed(r) true
#else
#define confirmed(r) (names((r == 3 -> 1 : 3), r - 2) && names(2, r - 2))
#endif

hidden byte i;

active [ROOTS] proctype Root() {
#define me _pid
end:
  do
  :: d_step { applied[me] < logged -> applied[me]++ }
  :: d_step { !serving(me) && roster(me) >= me - 2 && confirmed(me) ->
       admitted[me] = true; quiet[me] = TERM }
  :: d_step { serving(me) && !isNew(me) ->
       given[me] = TERM; taken[me] = TERM; wardenRoster = max(wardenRoster, roster(me)) }
#ifdef WITHOUT_2_RECORD
  :: d_step { isNew(me) -> given[me] = 0 } /* a renewal under the new floor overwrites it */
#endif
#ifdef WITHOUT_5_WARDEN
  :: d_step { wardenNew -> given[me] = 0 }
#else
  :: d_step { wardenNew && wardenGiven == 0 -> given[me] = 0 } /* the warden's report */
#endif
  :: d_step { wardenLeft -> given[me] = 0 }
  :: d_step { serving(me) && isNew(me) &&
       clear(seat0(roster(me))) + clear(seat1(roster(me))) + clear(2) >= CLEAR_NEEDED ->
       acknowledged = true }
  od
}

active proctype Raft() {
end:
  do
  :: d_step { tightening == NOT_YET -> logged++; tightening = logged }
  :: d_step { rosterAt(logged) < REPLACEMENTS && serving(rosterAt(logged) + 2) -> logged++ }
  od
}

#ifdef WARDEN_ONLY
/* A smaller model, for more replacements: the warden itself must never hold version 0 late. */
active proctype Warden() {
  assert(wardenHolds == 0 || !acknowledged)
}
#else
active proctype Warden() {
end:
  do
  :: d_step { tightening != NOT_YET -> wardenNew = true }
  :: d_step { !wardenNew && !wardenLeft && wardenHolds > 0 ->
       wardenGiven = max(wardenGiven, handedDown); fromWarden = handedDown }
#ifdef WITHOUT_4_DRAIN
  :: d_step { enforcerNew -> wardenGiven = 0 }
#else
  :: d_step { enforcerNew && !registered -> wardenGiven = 0 } /* the enforcer's report */
#endif
#ifdef WITHOUT_6_ENFORCER
  :: d_step { enforcerLeft -> wardenGiven = 0 }
#else
  :: d_step { enforcerLeft && !registered -> wardenGiven = 0 }
#endif
#ifdef WITHOUT_6_WARDEN
  :: wardenLeft = true
#else
  :: d_step { wardenGiven == 0 -> wardenLeft = true }
#endif
  od
}

active proctype Enforcer() {
end:
  do
  :: d_step { fromWarden > 0 -> lease = max(lease, fromWarden); fromWarden = 0 }
#ifdef WITHOUT_2_MIXING
  :: d_step { wardenNew && lease > 0 -> lease = TERM } /* the old floor, with a new expiry */
#endif
  :: d_step { wardenNew -> enforcerNew = true }
  :: enforcerLeft = true
  od
}

#define check deadline = (enforcerNew || enforcerLeft -> 0 : lease)

active proctype Transfer() {
#ifdef WITHOUT_4_ORDER
  check;
  registered = true;
#else
  registered = true;
  check;
#endif
  /* Past its deadline a transfer has no effect: it gives up, or the kernel ends the process. */
  d_step { assert(deadline == 0 || !acknowledged); registered = false; deadline = 0 }
}
#endif

active proctype Time() {
end:
  do
  :: d_step {
       for (i : 0 .. ROOTS - 1) {
         quiet[i] = less(quiet[i]); given[i] = less(given[i]); taken[i] = less(taken[i])
       }
       wardenGiven = less(wardenGiven); lease = less(lease); deadline = less(deadline);
#ifndef WITHOUT_1_SENT
       /* A grant runs from when it was asked for, so it ages on its way. */
       fromWarden = less(fromWarden);
#endif
     }
  od
}
