package dev.pmesh.stores.kafka;

/** Scratch: every process of the rig changes to the same variant each 400 ms. */
@SuppressWarnings("all")
public final class X {
  public static final String[] ALL = System.getProperty("x.variants", "self").split(",");

  public static int at(long millis) {
    long slot = millis / 400;
    return (int) ((slot + new java.util.SplittableRandom(slot / ALL.length).nextInt(ALL.length)) % ALL.length);
  }

  public static boolean on(String name) { return ALL[at(System.currentTimeMillis())].contains(name); }
}
