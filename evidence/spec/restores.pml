/*
 * Cold starts around a restore: roots that serve without being suspended lack no acknowledged change.
 *
 * All three roots take part in each cold start, which roots.pml does not assume. A change reaches any
 * two disks. Once, all disks are lost; the roots may then start empty before they are given the
 * backup. One disk at a time may come back empty or as a copy from any earlier time. The roots are
 * alike, so only root 0 has such a copy.
 *
 * A resumed policy replaces all before it. With SLOW_CLOCK a restore's epoch does not jump, which may
 * cost a second suspension but nothing more. WITHOUT_7_BRANCH lets any log vouch for any source.
 */
typedef Disk { byte epoch, length, version, branch }; /* epoch 0 is an empty one */
Disk disk[3], copy, backup, head;
bool suspendedOn[3], copySuspended, suspended;

bool running = true, lost, given, bad;
byte acknowledged = 1, versions = 1, foundings = 1, clock = 1;

hidden byte i, best, witnesses, highest;

inline set(to, from) {
  to.epoch = from.epoch; to.length = from.length; to.version = from.version; to.branch = from.branch
}
inline wipe(d) { d.epoch = 0; d.length = 0; d.version = 0; d.branch = 0 }
inline write(r) { set(disk[r], head); suspendedOn[r] = suspended }

#define newer(a, b) (a.epoch > b.epoch || (a.epoch == b.epoch && a.length > b.length))

inline change(without) {
  versions++; head.version = versions; head.length++; suspended = false;
  for (i : 0 .. 2) { if :: i != without -> write(i) :: else fi }
  acknowledged = versions
}

inline found() {
  best = 0; highest = 0; witnesses = 0;
  for (i : 0 .. 2) {
    highest = (disk[i].epoch > highest -> disk[i].epoch : highest);
    if
    :: (disk[i].version > 0 && disk[best].version == 0) ||
       ((disk[i].version > 0) == (disk[best].version > 0) && newer(disk[i], disk[best])) -> best = i
    :: else
    fi
  }
  set(head, disk[best]); suspended = suspendedOn[best];
  if
  :: given && (backup.epoch > head.epoch || backup.version > head.version) -> set(head, backup); best = 3
  :: else
  fi;
  for (i : 0 .. 2) {
#ifdef WITHOUT_7_BRANCH
    witnesses = witnesses + (disk[i].epoch > 0)
#else
    witnesses = witnesses + (best < 3 && disk[i].epoch > 0 && disk[i].branch == head.branch)
#endif
  }
  foundings++;
  head.epoch = (head.epoch > highest -> head.epoch : highest) + 1; head.length = 0;
  if
  :: witnesses < 2 ->
       head.branch = foundings; suspended = head.version > 0;
#ifndef SLOW_CLOCK
       head.epoch = (clock + 1 > head.epoch -> clock + 1 : head.epoch)
#endif
  :: else
  fi;
  clock = (head.epoch > clock -> head.epoch : clock);
  for (i : 0 .. 2) { write(i) }
  running = true; bad = false;
  assert(suspended || head.version == 0 || head.version >= acknowledged)
}

#define mayChange (running && head.version > 0 && versions < CHANGES)

active proctype Roots() {
  d_step {
    head.epoch = 1; head.version = 1; head.branch = 1; set(backup, head);
    for (i : 0 .. 2) { write(i) }
    skip
  }
end:
  do
  :: d_step { mayChange -> change(0) }
  :: d_step { mayChange -> change(1) }
  :: d_step { mayChange -> change(2) }
  :: d_step { running && !lost -> set(backup, head) }
  :: d_step { set(copy, disk[0]); copySuspended = suspendedOn[0] }
  :: running = false
  :: d_step { !running && !bad -> bad = true; set(disk[0], copy); suspendedOn[0] = copySuspended }
  :: d_step { !running && !lost ->
       lost = true; bad = false;
       for (i : 0 .. 2) { wipe(disk[i]); suspendedOn[i] = false }
       skip }
  :: d_step { !running && lost -> given = true }
  :: d_step { !running && foundings < GROUPS -> found() }
  od
}
