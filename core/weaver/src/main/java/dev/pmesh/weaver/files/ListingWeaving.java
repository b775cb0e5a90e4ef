package dev.pmesh.weaver.files;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.authors.Family;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.util.List;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Raises code that is shown files' {@link Names} or their user-defined attributes. */
@AutoService(Weaving.class)
public final class ListingWeaving implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    weaver.advise("java.io.File", named("normalizedList"), All.class);
    weaver.advise(
        "sun.nio.fs.UnixDirectoryStream$UnixDirectoryIterator", named("readNextEntry"), Next.class);
    weaver.advise("sun.nio.fs.UnixFileSystemProvider", named("readSymbolicLink"), Target.class);
    weaver.advise("sun.nio.fs.AbstractWatchKey", named("pollEvents"), Events.class);
    weaver.advise(
        "sun.nio.fs.UnixUserDefinedFileAttributeView",
        namedOneOf("list", "size", "read").and(isPublic()),
        Attributes.class);
  }

  static StoredLabel ofAttributes(Path file) {
    return StoredLabel.of(file.toString()).ofIts("attributes");
  }

  private static void show(File entry) {
    try {
      Label label = Exits.everGuarded() ? Names.labelOf(entry) : Label.PUBLIC;
      if (!Exits.isPublic(label) && !isForTheMesh()) {
        Contents.gain(label, "a file's name");
      }
    } catch (IOException damaged) {
      if (!isForTheMesh()) {
        throw new UncheckedIOException(damaged);
      }
    }
  }

  /**
   * The guard itself searches folders for links, and a test runner clears them. Neither shows a
   * name.
   */
  private static boolean isForTheMesh() {
    return Callers.walk(
        frames ->
            frames
                .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                .dropWhile(
                    type ->
                        type.getClassLoader() == null || type.getNestHost() == ListingWeaving.class)
                .limit(1)
                .anyMatch(type -> Author.of(type) == Author.PLUMBING || Family.LAUNCHED.has(type)));
  }

  static final class All {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This File folder, @Advice.Return String @Nullable [] names) {
      for (int i = 0; names != null && i < names.length; i++) {
        show(new File(folder, names[i]));
      }
    }
  }

  static final class Next {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Return @Nullable Path entry) {
      if (entry != null) {
        show(new File(entry.toString()));
      }
    }
  }

  static final class Target {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Argument(0) Path link) {
      if (!link.startsWith("/proc")) {
        Next.exit(link);
      }
    }
  }

  static final class Events {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This WatchKey key, @Advice.Return List<WatchEvent<?>> events) {
      for (WatchEvent<?> event : events) {
        if (event.context() instanceof Path name && key.watchable() instanceof Path folder) {
          Next.exit(folder.resolve(name));
        }
      }
    }
  }

  static final class Attributes {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.FieldValue("file") Path file) throws IOException {
      Contents.gain(ofAttributes(file).find());
    }
  }
}
