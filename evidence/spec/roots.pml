/*
 * Roots that distrust their disks: no acknowledged change is ever missing from a serving group.
 *
 * A group is one run of Raft, which is assumed correct while no member loses data. A root that
 * stops loses its seat. It gets one again by copying the log of a running majority, or in a cold
 * start, which founds a new group from the newest log among those who take part.
 *
 * Roots stop at any time, also in the middle of a cold start. One disk at a time may come back
 * empty or as any earlier copy of itself; it counts as bad until its root has caught up. The roots
 * are alike, so only root 0 has such a copy. CHANGES and GROUPS bound the run.
 *
 * With FAREWELLS, a root may also stop in good order and tell an heir where its log ends. Those two
 * may then found a group, if it comes back with that log while the heir's process still runs.
 *
 * GOOD_DISKS leaves bad disks out, which makes room for more cold starts in a row.
 * Defining one of the WITHOUT_ names removes that part of the rule.
 */
#define MAJORITY (ROOTS / 2 + 1)
#define NOBODY 9

/* A log is the set of changes in it. Its rank is its epoch, and then its length in that epoch. */
#define EPOCH 4
byte rank[ROOTS], changes[ROOTS]; /* each disk; rank 0 is an empty one */
byte promised[ROOTS];             /* on each disk too: the epoch of its last pledge */
byte oldRank, oldChanges, oldPromised, copied = NOBODY, bad = NOBODY;

byte seat[ROOTS];   /* the group that a root is a member of, or 0 */
byte pledge[ROOTS]; /* the group that it has promised to found, or 0 */

byte groups = 1, proposed, acknowledged;
byte groupRank[GROUPS + 1], groupChanges[GROUPS + 1]; /* the leader's log */

byte heirs[ROOTS], left[ROOTS]; /* who knows with which rank a root left, as bits */

hidden byte i, n, best, witnesses, epoch, founders;

/* Drops the farewells that this root has been told. */
inline forget() {
#ifdef FAREWELLS
  for (i : 0 .. ROOTS - 1) {
    heirs[i] = heirs[i] & ~(1 << me); left[i] = (heirs[i] -> left[i] : 0)
  }
#endif
  skip
}

#define waiting(r) (seat[r] == 0 && pledge[r] == 0)
#define next(by) ((me + by) % ROOTS)

#ifdef WITHOUT_7_ONE_HEIR
#define told(heir) ((1 << next(1)) | (1 << next(2)))
#else
#define told(heir) (1 << heir)
#endif
#define leave(heir) d_step { seat[me] > 0 && seat[heir] == seat[me] -> \
  forget(); heirs[me] = told(heir); left[me] = rank[me]; seat[me] = 0 }

#ifdef WITHOUT_7_SAME_DISK
#define isBack(r) (waiting(r) && (heirs[r] >> me & 1) && rank[r] > 0)
#else
#define isBack(r) (waiting(r) && (heirs[r] >> me & 1) && rank[r] == left[r])
#endif

/* A cold start: the founders pledge, and then each writes the seed by itself. */
inline found() {
  groups++; best = me; epoch = 0;
  for (i : 0 .. ROOTS - 1) {
    heirs[i] = heirs[i] & ~founders; left[i] = (heirs[i] -> left[i] : 0);
    if
    :: founders >> i & 1 ->
         pledge[i] = groups; best = (rank[i] > rank[best] -> i : best);
         epoch = (promised[i] > epoch -> promised[i] : epoch)
    :: else
    fi
  }
  epoch = (rank[best] / EPOCH > epoch -> rank[best] / EPOCH : epoch) + 1;
#ifndef WITHOUT_7_PLEDGE
  for (i : 0 .. ROOTS - 1) { promised[i] = (pledge[i] == groups -> epoch : promised[i]) }
#endif
  groupRank[groups] = epoch * EPOCH;
  groupChanges[groups] = changes[best]
}

inline count(condition) {
  n = 0;
  for (i : 0 .. ROOTS - 1) { n = n + (condition) }
  skip
}

inline copyFrom(g) {
  rank[me] = groupRank[g]; changes[me] = groupChanges[g]
}

#ifdef WITHOUT_7_COLD_QUORUM
#define enough (n >= MAJORITY)
#else
#define enough (n == ROOTS || witnesses >= ROOTS - MAJORITY + 2)
#endif

proctype Root(byte me) {
end:
  do
  /* Stop, perhaps with a bad disk. */
  :: d_step { seat[me] = 0; pledge[me] = 0 }
#ifndef GOOD_DISKS
  :: d_step { me == 0 && copied == NOBODY ->
       copied = me; oldRank = rank[me]; oldChanges = changes[me]; oldPromised = promised[me] }
  :: d_step { bad == NOBODY && seat[me] == 0 && pledge[me] == 0 ->
       forget(); bad = me; promised[me] = (copied == me -> oldPromised : 0);
       rank[me] = (copied == me -> oldRank : 0); changes[me] = (copied == me -> oldChanges : 0) }
#endif

#ifdef WITHOUT_7_DISTRUST
  /* Plain Raft: resume from the disk, and let a majority elect its newest log. */
  :: d_step { seat[me] == 0 && pledge[me] == 0 -> seat[me] = 1 }
  :: d_step { seat[me] == 1 ->
       count(seat[i] == 1 && rank[i] <= rank[me]);
       if
       :: n >= MAJORITY -> groupRank[1] = rank[me]; groupChanges[1] = changes[me]
       :: else
       fi }
#endif

  /* Raft in a group that has a majority: propose, replicate, acknowledge. */
  :: d_step { seat[me] > 0 ->
       count(seat[i] == seat[me]);
       if
       :: n >= MAJORITY ->
            assert((groupChanges[seat[me]] & acknowledged) == acknowledged);
            copyFrom(seat[me]);
            bad = (bad == me -> NOBODY : bad)
       :: else
       fi }
  :: d_step { seat[me] > 0 && proposed < CHANGES ->
       count(seat[i] == seat[me]);
       if
       :: n >= MAJORITY ->
            groupChanges[seat[me]] = groupChanges[seat[me]] | (1 << proposed);
            groupRank[seat[me]]++; proposed++;
            copyFrom(seat[me])
       :: else
       fi }
  :: d_step { seat[me] > 0 ->
       count(seat[i] == seat[me] && rank[i] >= rank[me]);
       acknowledged = (n >= MAJORITY -> acknowledged | changes[me] : acknowledged) }

  /* Join a group that has a majority without this root. */
  :: d_step { seat[me] == 0 && pledge[me] == 0 ->
       for (best : 1 .. GROUPS) {
         count(seat[i] == best);
         if
         :: n >= MAJORITY -> seat[me] = best; copyFrom(best)
         :: else
         fi
       }
       if
       :: seat[me] > 0 ->
#ifndef WITHOUT_7_FORGETTING
            heirs[me] = 0; /* the heir's log shows that it has had a vote again */
#endif
            forget()
       :: else
       fi }

#ifdef FAREWELLS
  :: leave(next(1))
  :: leave(next(2))
  :: d_step { waiting(me) && isBack(next(1)) && groups < GROUPS ->
       founders = (1 << me) | (1 << next(1)); found() }
  :: d_step { waiting(me) && isBack(next(2)) && groups < GROUPS ->
       founders = (1 << me) | (1 << next(2)); found() }
#endif

  /* A cold start by all who wait. */
  :: d_step { seat[me] == 0 && pledge[me] == 0 && groups < GROUPS ->
       count(seat[i] == 0 && pledge[i] == 0 && rank[i] > 0);
       witnesses = n;
       count(seat[i] == 0 && pledge[i] == 0);
       if
       :: enough ->
            founders = 0;
            for (i : 0 .. ROOTS - 1) { founders = founders | (waiting(i) << i) }
            found()
       :: else
       fi }
  :: d_step { pledge[me] > 0 -> seat[me] = pledge[me]; pledge[me] = 0; copyFrom(seat[me]) }
  od
}

init {
  byte r;
  atomic {
    groupRank[1] = EPOCH;
    for (r : 0 .. ROOTS - 1) { seat[r] = 1; rank[r] = EPOCH; run Root(r) }
  }
}
