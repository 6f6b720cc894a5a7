package program

import (
	"errors"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"baton/internal/files/objectstore"
	"baton/internal/system/disk"
)

// A flag or argument is a path if the help calls its value one of these.
var pathWords = []string{"PATH", "FILE", "NETWORK_FILE", "DIR", "FOLDER", "PROGRAM"}

func isPath(word string) bool {
	return slices.Contains(pathWords, strings.ToUpper(strings.Trim(word, "[].")))
}

// bucketKey annotates a command with the flags of [TakeBuckets].
const bucketKey = "takes a bucket"

// TakeBuckets lets an address in a bucket pass for a path in some flags of cmd or, with none, in its arguments.
func TakeBuckets(cmd *cobra.Command, flags ...string) *cobra.Command {
	if cmd.Annotations == nil {
		cmd.Annotations = map[string]string{}
	}
	cmd.Annotations[bucketKey] = strings.Join(flags, " ")
	return cmd
}

// resolvePaths applies [disk.ResolveParents] to each path that cmd was given,
// so that no command can read one differently from the system.
func resolvePaths(cmd *cobra.Command, args []string) (err error) {
	resolve := func(path, flag string) string {
		if takers, some := cmd.Annotations[bucketKey]; some && objectstore.IsAddress(path) && slices.Contains(strings.Split(takers, " "), flag) {
			return path
		}
		resolved, failed := disk.ResolveParents(path)
		err = errors.Join(err, failed)
		return resolved
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if word, _ := pflag.UnquoteUsage(flag); !isPath(word) {
			return
		}
		var failed error
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			paths := list.GetSlice()
			for i := range paths {
				paths[i] = resolve(paths[i], flag.Name)
			}
			failed = list.Replace(paths)
		} else {
			failed = flag.Value.Set(resolve(flag.Value.String(), flag.Name))
		}
		err = errors.Join(err, failed)
	})
	words := argumentWords(cmd.Use)
	for i := range args {
		if len(words) > 0 && isPath(words[min(i, len(words)-1)]) { // the last may repeat
			args[i] = resolve(args[i], "")
		}
	}
	return err
}

// expandPaths stands in for the shell on Windows, which leaves wildcards to the program.
// It applies to a command that takes any number of paths.
func expandPaths(cmd *cobra.Command, args []string) ([]string, error) {
	if runtime.GOOS != "windows" || !slices.Equal(argumentWords(cmd.Use), []string{"PATH..."}) || slices.ContainsFunc(args, objectstore.IsAddress) {
		return args, nil
	}
	return disk.ExpandWildcards(args)
}

// argumentWords returns what a usage line calls the arguments that are not flags.
func argumentWords(use string) (words []string) {
	fields := strings.Fields(use)
	for i := 1; i < len(fields); i++ {
		if strings.Contains(fields[i], "--") {
			i++ // its value
		} else {
			words = append(words, fields[i])
		}
	}
	return words
}
