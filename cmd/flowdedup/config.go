package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
)

type configCommand struct {
	Show     configShowCommand `cmd:"" default:"withargs" help:"Print the settings."`
	Set      configSetCommand  `cmd:"" help:"Change limits at once, or flow identity from a bucket boundary on."`
	NameRule struct {
		Add    nameRuleAddCommand    `cmd:"" help:"Append a rule, from a bucket boundary on."`
		Remove nameRuleRemoveCommand `cmd:"" help:"Remove a rule, from a bucket boundary on."`
	} `cmd:"" help:"Change the rules that rewrite span names or ignore spans in flow identity."`
}

type configShowCommand struct{ apiFlags }

func (c *configShowCommand) Run(ctx context.Context) error {
	config, err := c.newClient().GetConfig(ctx)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, config, (*display.Printer).PrintConfig)
}

type configSetCommand struct {
	apiFlags
	Retention             *api.Duration `placeholder:"DURATION" help:"How long stored buckets are kept, such as 7d."`
	MaxGroupTraces        *int          `placeholder:"N" help:"Limit on the members of one link group."`
	MaxBucketLinkedTraces *int          `placeholder:"N" help:"A bucket's budget for indirect members of large groups."`
	TagKeys               *string       `placeholder:"A,B" help:"Attributes that are part of flow identity; '' for none."`
	MaxSiblingCount       *siblingCount `placeholder:"N" help:"Equal sibling subtrees that count; 0 for all."`
	DurationThresholds    *durationList `placeholder:"1s,10s" help:"Durations that divide flows into bands; '' for none."`
	Mask                  *string       `placeholder:"MODE" help:"What the nodes mask: card-numbers or none."`
	MaskExemptKeys        *string       `placeholder:"A,B" help:"Attributes that the nodes never mask; '' for none."`
	Yes                   bool          `help:"Shorten the retention without asking."`
}

func (c *configSetCommand) Run(ctx context.Context) error {
	if c.Retention != nil && *c.Retention > 0 {
		if err := confirmRetention(ctx, c.newClient(), *c.Retention, c.Yes); err != nil {
			return err
		}
	}
	return changeConfig(ctx, &c.apiFlags, api.ConfigChange{
		Retention: c.Retention, MaxGroupTraces: c.MaxGroupTraces, MaxBucketLinkedTraces: c.MaxBucketLinkedTraces,
		Mask: c.Mask, MaskExemptKeys: parseList(c.MaskExemptKeys),
		TagKeys: parseList(c.TagKeys), MaxSiblingCount: (*int)(c.MaxSiblingCount),
		DurationThresholds: api.ConvertDurations[api.Duration](c.DurationThresholds.getThresholds()),
	})
}

type nameRuleAddCommand struct {
	apiFlags
	Service     string  `help:"The service.name whose spans the rule applies to. Default: every service."`
	Pattern     string  `required:"" help:"An RE2 expression. Every match in a span name is replaced."`
	Replacement *string `required:"" xor:"action" help:"The text that replaces each match."`
	Ignore      bool    `required:"" xor:"action" help:"Leave matching leaf spans out of identity, unless they fail."`
}

// Run repeats the change while concurrent commands change the list.
func (c *nameRuleAddCommand) Run(ctx context.Context) error {
	rule := model.NameRule{Service: c.Service, Pattern: c.Pattern, IsIgnored: c.Ignore}
	if c.Replacement != nil {
		rule.Replacement = *c.Replacement
	} else if !c.Ignore {
		return errors.New("a rule needs --replacement or --ignore=true")
	}
	var change api.ConfigChange
	var changeError error
	for {
		config, err := c.newClient().GetConfig(ctx)
		if err != nil {
			return cmp.Or(changeError, err)
		}
		rules := config.GetLatestIdentity().NameRules
		if changeError != nil && slices.Equal(rules, change.ExpectedNameRules) {
			return changeError
		}
		change = api.ConfigChange{NameRules: rules, ExpectedNameRules: rules}
		if !slices.Contains(rules, rule) {
			change.NameRules = append(change.NameRules, rule)
		}
		if changeError = changeConfig(ctx, &c.apiFlags, change); changeError == nil {
			return nil
		}
	}
}

type nameRuleRemoveCommand struct {
	apiFlags
	Number int `arg:"" help:"The rule's number in the last list that 'config show' prints."`
}

func (c *nameRuleRemoveCommand) Run(ctx context.Context) error {
	config, err := c.newClient().GetConfig(ctx)
	if err != nil {
		return err
	}
	rules := config.GetLatestIdentity().NameRules
	if c.Number < 1 || c.Number > len(rules) {
		return fmt.Errorf("there is no name rule %d: the cluster has %d", c.Number, len(rules))
	}
	remaining := slices.Delete(slices.Clone(rules), c.Number-1, c.Number)
	return changeConfig(ctx, &c.apiFlags, api.ConfigChange{NameRules: remaining, ExpectedNameRules: rules})
}

func changeConfig(ctx context.Context, flags *apiFlags, change api.ConfigChange) error {
	config, err := flags.newClient().ChangeConfig(ctx, change)
	if err != nil {
		return err
	}
	return printResult(flags, config, (*display.Printer).PrintConfig)
}
