package dev.pmesh.enforcer;

/** Keeps a subclass's fields off the cache line of the object before it in memory. */
abstract class Padding {
  int fillsHeaderGap;
  long before0;
  long before1;
  long before2;
  long before3;
  long before4;
  long before5;
  long before6;
  long before7;
}
