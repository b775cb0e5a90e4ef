package dev.pmesh.tidewell.run;

import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.plan.RunFolder;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** The process behind {@link Bench}. It prints progress, and leaves its share in the folder. */
public final class MachineMain {
  /** Marks the lines that say why the run failed. */
  static final String FAILURE = "! ";

  private MachineMain() {}

  public static void main(String[] args) {
    new Thread(MachineMain::exitWithParent).start();
    RunFolder folder = new RunFolder(Path.of(args[0]));
    int code = 1;
    try {
      Job job = Json.read(folder.dir().resolve(Job.FILE), Job.class);
      Json.write(
          folder.dir().resolve(Job.SHARE_FILE),
          new Machine(folder, job, System.out::println).run());
      code = 0;
    } catch (Exception e) {
      LoggerFactory.getLogger(MachineMain.class).error("The run failed", e);
      String cause = e.getMessage() == null ? e.toString() : e.getMessage();
      cause.lines().forEach(line -> System.out.println(FAILURE + line));
    } finally {
      // Exiting kills every child.
      System.exit(code);
    }
  }

  /** The parent holds the other end of standard input, so it closes even if that is killed. */
  private static void exitWithParent() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      LoggerFactory.getLogger(MachineMain.class).warn("Lost the parent process", e);
    }
    System.exit(1);
  }
}
