/*
 * Reserves: an enforcer goes on under a long grant that only the roots' log records, and an admin
 * tightens once. fence.pml covers the short grants, for which the same fence waits as well.
 *
 * Only reserves for version 0 are tracked, as the ticks that they have left. Any step may wait for
 * any time or for ever. Wardens only carry requests, so their crashes are such waits. Two roots
 * keep the log's time, and either may forget what it has measured.
 *
 * Defining one of the WITHOUT_ names removes that part of the rule.
 */
#define SLICE 1
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define less(a) ((a) > 0 -> (a) - 1 : 0)

#ifdef WITHOUT_8_EARLY_TICKS
#define EARLY 1
#else
#define EARLY 2
#endif

bool tightened, acknowledged;
byte left, early; /* the enforcer's entry in the log */

/* A timekeeper: what it has measured since it last read the log's clock, and its tick on the way. */
bool current[2], sent[2], valid[2];
byte measured[2], proposed[2];

byte asked, answered; /* a request and its answer on their way */
byte reserve, deadline;
bool enforcerNew, dead, mourning;
byte mourn;

hidden byte i;

active [2] proctype Timekeeper() {
#define me _pid
end:
  do
  :: d_step { !sent[me] -> current[me] = true; measured[me] = 0 }
  :: d_step { !sent[me] && current[me] ->
       sent[me] = true; valid[me] = true; proposed[me] = measured[me]; measured[me] = 0 }
  :: d_step { sent[me] ->
       if
       :: valid[me] ->
            left = (early > 0 -> left : left - min(left, proposed[me])); early = less(early);
#ifndef WITHOUT_8_ONE_TICK
            current[1 - me] = false; valid[1 - me] = false
#endif
       :: else
       fi;
       sent[me] = false; valid[me] = false; proposed[me] = 0 }
  od
}

active proctype Log() {
end:
  do
  :: tightened = true
#ifdef WITHOUT_8_CURRENT
  :: d_step { asked > 0 ->
#else
  :: d_step { asked > 0 && !tightened ->
#endif
       left = RESERVE; early = EARLY; answered = asked; asked = 0 }
  :: d_step { enforcerNew && deadline == 0 -> left = 0 } /* its report */
  :: d_step { mourning && mourn == 0 -> left = 0 }       /* its will */
#ifdef WITHOUT_8_WAIT
  :: d_step { tightened -> acknowledged = true }
#else
  :: d_step { tightened && left == 0 -> acknowledged = true }
#endif
  od
}

active proctype Enforcer() {
end:
  do
  :: d_step { !dead && !enforcerNew -> asked = RESERVE }
  :: d_step { !dead && answered > 0 -> reserve = max(reserve, answered); answered = 0 }
  :: d_step { !dead && tightened -> enforcerNew = true }
#ifdef WITHOUT_8_SLICE
  :: d_step { !dead && !enforcerNew -> deadline = reserve }
#else
  :: d_step { !dead && !enforcerNew -> deadline = min(reserve, SLICE) }
#endif
  :: dead = true
  /* A commit takes effect until its deadline, even if its sender has died. */
  :: d_step { assert(deadline == 0 || !acknowledged); deadline = 0 }
  od
}

active proctype Witness() {
end:
#if defined(WITHOUT_8_PROOF)
  d_step { mourning = true; mourn = SLICE } /* a broken connection is taken for a death */
#elif defined(WITHOUT_8_MOURNING)
  d_step { dead -> mourning = true }
#else
  d_step { dead -> mourning = true; mourn = SLICE }
#endif
}

active proctype Time() {
end:
  do
  :: d_step {
       for (i : 0 .. 1) { measured[i] = (current[i] -> min(measured[i] + 1, RESERVE) : 0) }
       reserve = less(reserve); deadline = less(deadline); mourn = less(mourn);
#ifndef WITHOUT_8_SENT
       asked = less(asked); answered = less(answered);
#endif
     }
  od
}
