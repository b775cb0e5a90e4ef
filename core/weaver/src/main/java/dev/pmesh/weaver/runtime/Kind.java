package dev.pmesh.weaver.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import net.bytebuddy.jar.asm.ClassReader;
import net.bytebuddy.jar.asm.ClassVisitor;
import net.bytebuddy.jar.asm.MethodVisitor;
import net.bytebuddy.jar.asm.Opcodes;
import net.bytebuddy.utility.OpenedClassReader;
import org.jspecify.annotations.Nullable;

/**
 * Classes outside the JDK that are told by what they are called, whichever library has them.
 *
 * @param endings one of these ends the name of the class, or of its direct superclass or interfaces
 * @param isExempt given the class's full name
 * @param isAdvised given the name of each method; a class with no such method is left alone
 */
public record Kind(List<String> endings, Predicate<String> isExempt, Predicate<String> isAdvised) {
  private static final int VERSION_OFFSET = 6;

  boolean includes(String name, List<String> family) {
    for (String relative : family) {
      for (String ending : endings) {
        if (relative.endsWith(ending)) {
          return !isExempt.test(name);
        }
      }
    }
    return false;
  }

  /** The names of a class and its direct supertypes. */
  static List<String> family(Class<?> type) {
    List<String> family = new ArrayList<>(List.of(type.getName()));
    if (type.getSuperclass() != null) {
      family.add(type.getSuperclass().getName());
    }
    for (Class<?> face : type.getInterfaces()) {
      family.add(face.getName());
    }
    return family;
  }

  /** Names and methods are where they always were, also in a version that ASM would refuse. */
  static ClassReader read(byte[] bytes) {
    return new ClassReader(bytes) {
      @Override
      public short readShort(int offset) {
        return offset == VERSION_OFFSET ? Opcodes.V17 : super.readShort(offset);
      }
    };
  }

  static List<String> family(ClassReader file) {
    List<String> family = new ArrayList<>(Arrays.asList(file.getInterfaces()));
    family.add(file.getClassName());
    if (file.getSuperName() != null) {
      family.add(file.getSuperName());
    }
    return family;
  }

  boolean hasAdvisedMethod(Class<?> type) {
    try {
      return Arrays.stream(type.getDeclaredMethods()).anyMatch(it -> isAdvised.test(it.getName()));
    } catch (LinkageError namesAnAbsentClass) {
      return true;
    }
  }

  boolean hasAdvisedMethod(ClassReader file) {
    List<String> bodies = new ArrayList<>();
    file.accept(
        new ClassVisitor(OpenedClassReader.ASM_API) {
          @Override
          public @Nullable MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] thrown) {
            if ((access & Opcodes.ACC_ABSTRACT) == 0) {
              bodies.add(name);
            }
            return null;
          }
        },
        ClassReader.SKIP_CODE | ClassReader.SKIP_DEBUG);
    return bodies.stream().anyMatch(isAdvised);
  }
}
