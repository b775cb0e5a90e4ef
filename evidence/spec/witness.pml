/*
 * Three copies of a store after a crash of all: if two disks are current, no acknowledged write is
 * missing, unless a snapshot was taken after the last count that the roots recorded for its disk.
 * And a power cut alone leaves every disk current.
 *
 * There is one write, which reaches any two disks. Each disk has one snapshot, from any moment, and
 * any number of them may be put back while the power is off.
 */
byte count[3], recorded[3], oldCount[3];
bool has[3], oldHas[3], sound[3], putBack[3];
bool running = true, acknowledged, inWindow;

#define current(n) (count[n] >= recorded[n])
#ifdef WITHOUT_TWO_DISKS
#define NEEDED 1
#else
#define NEEDED 2
#endif
#ifdef WITHOUT_CATCH_UP
#define counts(n) true
#else
#define counts(n) (current(n) || sound[n])
#endif

active [3] proctype copy() {
  do
#ifdef WITHOUT_DISK_FIRST
  :: d_step { count[_pid] == recorded[_pid] && count[_pid] < COUNTS -> recorded[_pid]++ }
#else
  :: d_step { counts(_pid) && recorded[_pid] < COUNTS -> count[_pid] = recorded[_pid] + 1 }
  :: d_step { count[_pid] > recorded[_pid] -> recorded[_pid] = count[_pid] }
#endif
  :: d_step { oldCount[_pid] = count[_pid]; oldHas[_pid] = has[_pid] }
  :: d_step {
       !running -> count[_pid] = oldCount[_pid]; has[_pid] = oldHas[_pid]; putBack[_pid] = true;
       inWindow = inWindow || current(_pid)
     }
  :: d_step { running -> has[_pid] = has[0] || has[1] || has[2]; sound[_pid] = true }
  :: d_step {
       running && !acknowledged -> acknowledged = true;
       has[(_pid + 1) % 3] = true; has[(_pid + 2) % 3] = true
     }
  :: d_step { !putBack[_pid] -> assert(!acknowledged || current(_pid)) }
  od
}

active proctype power() {
  do
  :: d_step { running -> running = false; sound[0] = false; sound[1] = false; sound[2] = false }
  :: d_step {
       !running && current(0) + current(1) + current(2) >= NEEDED -> running = true;
       assert(!acknowledged || inWindow || has[0] || has[1] || has[2])
     }
  od
}
