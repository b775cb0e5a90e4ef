package dev.pmesh.weaver.heap;

import com.sun.jna.Native;

/** It is no test's nested class, which the runner would load before the agent is there. */
interface Folders {
  int mkdir(String path, int mode);

  static Folders inNativeCode() {
    return new InC();
  }

  final class InC implements Folders {
    static {
      Native.register(InC.class, "c");
    }

    @Override
    public native int mkdir(String path, int mode);
  }
}
