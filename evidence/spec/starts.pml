/*
 * Roots that start from their disks give no lease under a policy older than an acknowledged one,
 * as long as some disk that they can wait for still shows it.
 *
 * The roots are one log here. It may lose its tail, go back with its whole folder, or be left for
 * the empty folders of a second control plane. A cell of three wardens keeps positions.
 */
byte log, noted, acknowledged, kept[3];
bool serving = true, suspended, secondPlane, realDiskWaits;
byte heard;

#define calls ((heard & 1) + (heard >> 1 & 1) + (heard >> 2 & 1))
#ifdef WITHOUT_CELL
#define enough true
#else
#ifdef WITHOUT_MAJORITY
#define enough (calls >= 1)
#else
#define enough (calls >= 2)
#endif
#endif
#ifdef WITHOUT_LOG_END
#define cutShort false
#else
#define cutShort (log < noted)
#endif

inline coldStart() {
  serving = false; heard = 0; suspended = suspended || cutShort
}

/* Two wardens have the change on disk before it is acknowledged. */
inline change(one, other) {
  d_step {
    serving && !secondPlane && log < CHANGES ->
    log++; noted = log; acknowledged = log; kept[one] = log; kept[other] = log
  }
}

inline call(warden) {
  d_step { !serving -> heard = heard | 1 << warden; suspended = suspended || kept[warden] > log }
}

active proctype world() {
  do
  :: change(0, 1)
  :: change(1, 2)
  :: change(0, 2)
  :: d_step { !secondPlane -> coldStart() }
  /* A lone root's tail is lost, with no warden's disk to show it. */
  :: d_step { !secondPlane && log > 0 -> log--; kept[0] = 0; kept[1] = 0; kept[2] = 0; coldStart() }
  :: d_step { !secondPlane && log > 0 -> log--; noted = log; coldStart() }
  :: call(0)
  :: call(1)
  :: call(2)
  :: d_step { !serving && !suspended && enough -> serving = true }
  /* The admin supplies the current policy. */
  :: d_step { suspended -> log = acknowledged; noted = log; suspended = false; secondPlane = false;
              realDiskWaits = false; kept[0] = log; kept[1] = log; kept[2] = log }
  :: d_step { serving && !secondPlane && log > 0 -> secondPlane = true; log = 0 }
  :: d_step {
       secondPlane && !realDiskWaits -> realDiskWaits = true;
#ifndef WITHOUT_RIVAL
       suspended = true; serving = false
#endif
     }
  /* Until a real disk is back, nothing tells a second control plane from a first. */
  :: assert(!serving || log >= acknowledged || (secondPlane && !realDiskWaits))
  od
}
