package dev.pmesh.agent;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** For programs that start other JVMs with an enforcer in them. */
public final class AgentJar {
  private static final String OPTION = "-javaagent:" + locate();

  private AgentJar() {}

  /** The {@code -javaagent} option, valid at least while this JVM runs. */
  public static String option() {
    return OPTION;
  }

  private static Path locate() {
    URI home =
        URI.create(Agent.class.getProtectionDomain().getCodeSource().getLocation().toString());
    return Files.isDirectory(Path.of(home)) ? pointerTo(home) : Path.of(home);
  }

  /** In a build the classes are in a folder, and the JVM takes only a jar. */
  private static Path pointerTo(URI classes) {
    try (InputStream template = requireNonNull(Agent.class.getResourceAsStream("MANIFEST.MF"))) {
      Manifest manifest = new Manifest(template);
      manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classes.toString());
      Path jar = Files.createTempFile("pmesh-agent-", ".jar");
      jar.toFile().deleteOnExit();
      new JarOutputStream(Files.newOutputStream(jar, WRITE), manifest).close();
      return jar;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
