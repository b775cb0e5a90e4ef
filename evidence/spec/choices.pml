/*
 * A member grants and withdraws, while others make editions, and any step may be held up or
 * repeated. An acknowledged withdrawal stands unless the grant began after it did.
 */
byte edition = 1, granted, withdrawn;
bool withdrawing, grantIsLater, acknowledged;

active proctype grant() {
  byte stamp;
  d_step { grantIsLater = withdrawing; stamp = edition };
#ifdef WITHOUT_OUTSET
  stamp = edition;
#endif
  do
  :: d_step { edition < EDITIONS -> granted = stamp; edition++ }
#ifdef WITHOUT_ONE_STAMP
  :: stamp = edition
#endif
  od
}

active proctype withdraw() {
  byte stamp;
  withdrawing = true;
  do
  :: stamp = edition
  :: d_step { stamp > 0 && edition < EDITIONS -> withdrawn = stamp; edition++; acknowledged = true }
  od
}

active proctype others() {
  do
  :: d_step { edition < EDITIONS -> edition++ }
  :: assert(!acknowledged || grantIsLater || withdrawn >= granted)
  od
}
