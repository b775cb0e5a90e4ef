/*
 * Roots whose disks go back repeat their editions' numbers. Still, a holder that answers a fence
 * has the very commit that is fenced.
 *
 * Each cold start begins a stretch, with an id that never repeats, and notes where the last one
 * ended. A holder's position is a stretch and an edition. Each commit is a bit of `commits`.
 */
#define OPEN 255
typedef Roots { byte stretch, edition, commits; byte end[STARTS + 1] };
Roots now, old;
byte starts, made, heldStretch, heldEdition, heldCommits;
bool acknowledged;

#ifdef WITHOUT_STRETCH
#define contained (heldEdition <= now.edition)
#else
#ifdef WITHOUT_END
#define contained (heldEdition == 0 || now.end[heldStretch] > 0)
#else
#define contained (heldEdition <= now.end[heldStretch])
#endif
#endif
#ifdef WITHOUT_KEEPING
#define mayInstall true
#else
#define mayInstall contained
#endif

inline copy(from, to) {
  to.stretch = from.stretch; to.edition = from.edition; to.commits = from.commits;
  for (i : 0 .. STARTS) { to.end[i] = from.end[i] };
  i = 0
}

inline coldStart() {
  starts++; now.end[now.stretch] = now.edition; now.stretch = starts; now.end[starts] = OPEN
}

active proctype world() {
  byte i, last;
  now.end[0] = OPEN; old.end[0] = OPEN;
  do
  :: d_step { made < CHANGES -> last = 1 << made; made++; now.edition++; now.commits = now.commits | last }
  :: d_step { copy(now, old) }
  :: d_step { starts < STARTS -> coldStart() }
  :: d_step { starts < STARTS -> copy(old, now); last = 0; coldStart() }
  :: d_step {
       now.edition > heldEdition && mayInstall ->
       /* A delta if it fits by its number, or else the whole. */
       heldCommits = (last != 0 && now.edition == heldEdition + 1 -> heldCommits | last : now.commits);
       heldStretch = now.stretch; heldEdition = now.edition
     }
  :: d_step {
       acknowledged = contained && heldEdition >= now.edition;
       assert(!acknowledged || heldCommits == now.commits);
       acknowledged = false
     }
  od
}
